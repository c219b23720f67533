# One controller
