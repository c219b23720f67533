import os
import sys,re,glob,collections
D,t0,t1=sys.argv[1],int(sys.argv[2])+1,int(sys.argv[3])
log=open(D+'/log').read().split('Before time zero')[1]
print(' '.join('%dk:%s/%s'%(int(r.replace(',',''))/1000,a,b) for r,a,b in re.findall(r'; ([\d,]+)/s, p50 (\d+) ms, p99 (\d+)',log)),'el',sum(map(int,re.findall(r'(\d+) elections',log)[1:])))
a,b=[[l.split() for l in s.split('\n')] for s in sys.argv[4:6]]
c=[int(y)-int(x) for x,y in zip(a[0][1:9],b[0][1:9])];k=32/sum(c)
p=[float(m[2]) for f in glob.glob(D+'/stats/gc-*') for m in re.finditer(r'\[(\d+)ms\].*Pause.* ([\d.]+)ms',open(f).read()) if t0<=int(m[1])/1000<t1] or [0]
print('us %.1f sy %.1f st %.1f; %dMB/s; gc n%d mean %d max %d'%(c[0]*k,(c[2]+c[5]+c[6])*k,c[7]*k,(int(b[1][9])-int(a[1][9]))/2000/(t1-t0+1),len(p),sum(p)/len(p),max(p)))
g=collections.defaultdict(list)
for f in glob.glob(D+'/stats/host-*'):
  rows=[list(map(int,l.split())) for l in open(f)];rows=[r[1:] for r in rows if t0<=r[0]<t1]
  m=[sum(x)/(t1-t0) for x in zip(*rows)]
  g[re.sub(r'-\d','',f.split('host-')[1])].append(m)
k=collections.defaultdict(list)
names=sorted(g);inner=[n for n in names if 'root' not in n];tier=int(os.environ.get('TW_TIER',round(len(inner)*.36)))
for n in names:
  v=sorted(g[n],key=lambda m:-m[1])
  k['R' if 'root' in n else 'U' if n in inner[:tier] else 'I'].append(v[0])
  if 'root' not in n: v=sorted(v[1:],key=lambda m:-m[2]);k['p'].append(v[0]);k['s'].append(v[1])
for key in sorted(k):
  m=[sum(x)/len(x) for x in zip(*k[key])]
  print('%s: %d(%d)t %dpk %s long %s'%(key,m[10],min(x[10] for x in k[key]),m[11],'/'.join('%d'%(x/1e4) for x in m[:5]),'/'.join('%.1f'%(x/1e4) for x in m[5:10])))

print(re.findall(r'each loop: (.*)',open(D+'/log').read())[0])
print(' '.join('%d:%d'%(m[10],(m[0]+m[1]+m[3])/1e4) for m in k['U']+k['I']))
print('snap ms',sorted((int(l.split()[10])//1000,f.split('host-rig')[1]) for f in glob.glob(D+'/stats/host-*') for l in open(f) if t0<=int(l.split()[0])<t1)[-12:])
