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
  m=re.search(r'host-rig(.*)-(\d)',f);import os
  key=('R' if 'root' in f else '')+(m[2] if os.environ.get('TW_LEAD0') else '')
  g[key].append([sum(x)/(t1-t0) for x in zip(*rows)])
for key in sorted(g):
  if key in('R1','R2'):continue
  m=[sum(x)/len(x) for x in zip(*g[key])]
  print('%s: %d t/s(min %d) %d pk; %% %s; long %s'%(key or 'L',m[10],min(x[10] for x in g[key]),m[11],'/'.join('%d'%(x/1e4) for x in m[:5]),'/'.join('%.1f'%(x/1e4) for x in m[5:10])))
