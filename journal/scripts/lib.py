"""Cluster fixture. Run under: unshare -m --propagation private nice taskset -c 30,31 python3 SCRIPT"""
import os,subprocess,time,signal,shutil,socket,json,errno
B='./diskbound'
class Cluster:
    def __init__(s,name,size='512M',lease='4s',reservations=True,persistent=False):
        s.directory=f'/tmp/diskbound-finds/{name}'; shutil.rmtree(s.directory,ignore_errors=True); os.makedirs(s.directory)
        k=socket.socket();k.bind(('127.0.0.1',0));s.port=k.getsockname()[1];k.close()
        s.device=f'tcp://127.0.0.1:{s.port}';s.nodes={};s.children=[]
        s.server_arguments=[B,'disk-server','--listen',f'127.0.0.1:{s.port}','--size',size,'--threads','2']+(['--data-directory',s.directory+'/lun'] if persistent else ['--memory'])+(['--reservations'] if reservations else [])
        s.start_server(); r=s.run_tool('mkfs','--slots','16','--lease-period',lease); assert r.returncode==0,r
    def start_server(s):
        s.server=subprocess.Popen(s.server_arguments,stdout=open(s.directory+'/server.log','a'),stderr=subprocess.STDOUT)
        while s.run_tool('fault').returncode: time.sleep(.1)
    def stop_server(s): s.server.terminate(); s.server.wait()
    def run_tool(s,name,*a,timeout=120): return subprocess.run([B,name,s.device,*map(str,a)],capture_output=True,text=True,errors='replace',timeout=timeout)
    def start_process(s,*a,**k):
        p=subprocess.Popen(a,**k); s.children.append(p); return p
    def get_path(s,n): return f'{s.directory}/{n}'
    def is_mounted(s,n): return f' {s.get_path(n)} ' in open('/proc/self/mounts').read()
    def mount_node(s,n,options='allow_other'):
        m=s.get_path(n); os.makedirs(m,exist_ok=True)
        p=s.nodes[n]=subprocess.Popen([B,'mount',s.device,m,'--foreground','--node-name',n,'-o',options],stdout=open(m+'.log','a'),stderr=subprocess.STDOUT,start_new_session=True)
        while not s.is_mounted(n):
            if p.poll() is not None: raise RuntimeError(open(m+'.log').read()[-800:])
            time.sleep(.05)
        return m
    def kill_node(s,n):
        p=s.nodes.pop(n); p.kill(); p.wait(); subprocess.run(['umount','-l',s.get_path(n)],capture_output=True)
    def unmount_node(s,n):
        r=subprocess.run(['umount',s.get_path(n)],capture_output=True)
        if r.returncode: s.kill_node(n)
        else: s.nodes.pop(n).wait(60)
    def __enter__(s): return s
    def __exit__(s,*a):
        for p in s.nodes.values(): p.send_signal(signal.SIGCONT)
        s.run_tool('fault','--clear')
        for p in s.children: p.kill()
        for n in list(s.nodes):
            try: s.unmount_node(n)
            except Exception as e: print('cleanup',e)
        s.stop_server(); shutil.rmtree(s.directory+'/lun',ignore_errors=True)
def write_file(p,d,sync=True):
    with open(p,'wb') as f:
        f.write(d); f.flush()
        if sync: os.fsync(f.fileno())
def read_file(p):
    with open(p,'rb') as f: return f.read()
def get_outcome(f,*a):
    try: return f(*a)
    except OSError as e: return errno.errorcode[e.errno]
def run_command(*a,**k):
    r=subprocess.run(a,capture_output=True,text=True,errors='replace',**k); return r.returncode,r.stdout,r.stderr
